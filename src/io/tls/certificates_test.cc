#include "io/tls/certificates.h"

#include <gmock/gmock.h>
#include <openssl/x509v3.h>

#include "io/tls/openssl_support.h"
#include "io/tls/tls_test_fixture.h"

namespace twinblk {
namespace {

TEST(CertificatesTest, IssuedCertificateHasItsNamesAndAPrivateKeyFile) {
  const TemporaryDirectory directory;
  const TlsOptions paths = issue_test_certificate(directory.get_path(), "etcd0", "etcd");
  const PeerIdentity identity = *read_certificate_identity(paths.certificate_path);
  EXPECT_EQ(identity.name, "etcd0");
  EXPECT_EQ(identity.role, "etcd");
  const CertificatePointer certificate = *read_certificate(paths.certificate_path);
  EXPECT_EQ(X509_check_host(certificate.get(), "etcd0", 0, 0, nullptr), 1);
  EXPECT_EQ(X509_check_host(certificate.get(), "localhost", 0, 0, nullptr), 1);
  EXPECT_EQ(X509_check_ip_asc(certificate.get(), "127.0.0.1", 0), 1);
  EXPECT_EQ(X509_check_ip_asc(certificate.get(), "::1", 0), 1);
  EXPECT_EQ(X509_check_ca(certificate.get()), 0);
  for (const std::filesystem::path& key :
       {paths.private_key_path, directory.get_path() / "ca.key"}) {
    EXPECT_EQ(std::filesystem::status(key).permissions(), std::filesystem::perms{0600});
  }
}

TEST(CertificatesTest, InvalidRequestsAreRejected) {
  const TemporaryDirectory directory;
  const CertificatePaths authority{directory.get_path() / "ca.crt",
                                   directory.get_path() / "ca.key"};
  const CertificatePaths output{directory.get_path() / "a.crt", directory.get_path() / "a.key"};
  EXPECT_THAT(issue_certificate(authority, {.name = "a", .role = "host"}, output).get_message(),
              ::testing::HasSubstr("ca.crt: No such file"));
  ASSERT_TRUE(create_certificate_authority(authority).is_ok());
  EXPECT_EQ(create_certificate_authority(authority).get_code(), ErrorCode::kAlreadyExists);
  for (const CertificateRequest& request :
       std::vector<CertificateRequest>{{.name = "", .role = "host"},
                                       {.name = std::string(65, 'a'), .role = "host"},
                                       {.name = "a", .role = "host", .hosts = {"two words"}},
                                       {.name = "a", .role = "host", .validity_days = 0}}) {
    EXPECT_EQ(issue_certificate(authority, request, output).get_code(),
              ErrorCode::kInvalidArgument);
  }
  EXPECT_FALSE(std::filesystem::exists(output.private_key_path));
}

}  // namespace
}  // namespace twinblk
