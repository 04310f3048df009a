#include "io/tls/tls_credentials.h"

#include <gtest/gtest.h>

#include <thread>

#include "io/tls/tls_test_fixture.h"
#include "io/whole_file.h"

namespace twinblk {
namespace {

class TlsCredentialsTest : public testing::Test {
 protected:
  static TlsCredentials load_credentials(const TlsOptions& options) {
    return {options, *create_tls_context(options)};
  }

  TlsOptions issue_files(const std::string& name, const std::string& role,
                         const std::string& authority = "ca") const {
    return issue_test_certificate(directory_.get_path(), name, role, authority);
  }

 private:
  TemporaryDirectory directory_;
};

TEST_F(TlsCredentialsTest, SignatureNamesItsSignerAndCoversTheMessage) {
  TlsCredentials signer = load_credentials(issue_files("manager0", "manager"));
  TlsCredentials verifier = load_credentials(issue_files("host0", "host"));
  const std::string signature = *signer.sign_message("message");
  EXPECT_EQ(verifier.verify_signature("message", signature)->role, "manager");
  EXPECT_FALSE(verifier.verify_signature("messagE", signature).is_ok());
  for (std::size_t size = 0; size < signature.size(); ++size) {
    EXPECT_FALSE(verifier.verify_signature("message", signature.substr(0, size)).is_ok()) << size;
  }
}

TEST_F(TlsCredentialsTest, SignerOfAnotherAuthorityIsTrustedOnceTheFileListsIt) {
  const TlsOptions foreign = issue_files("manager0", "manager", "other-ca");
  const TlsOptions own = issue_files("host0", "host");
  TlsCredentials verifier = load_credentials(own);
  const std::string signature = *load_credentials(foreign).sign_message("message");
  EXPECT_EQ(verifier.verify_signature("message", signature).get_status().get_code(),
            ErrorCode::kPermissionDenied);

  ASSERT_TRUE(
      replace_file(own.ca_certificate_path, *read_whole_file(own.ca_certificate_path) +
                                                *read_whole_file(foreign.ca_certificate_path))
          .is_ok());
  while (!verifier.verify_signature("message", signature).is_ok()) {
    std::this_thread::yield();
  }
}

TEST_F(TlsCredentialsTest, FilesThatAreInvalidOrOfAnotherNodeAreIgnored) {
  const TlsOptions own = issue_files("host0", "host");
  const TlsOptions other = issue_files("host1", "host");
  // The first call of each object examines the files.
  TlsCredentials before_new_key = load_credentials(own);
  TlsCredentials before_new_certificate = load_credentials(own);
  const auto get_signer_name = [](TlsCredentials& credentials) {
    return credentials.verify_signature("", *credentials.sign_message(""))->name;
  };
  ASSERT_TRUE(replace_file(own.private_key_path, *read_whole_file(other.private_key_path)).is_ok());
  EXPECT_EQ(get_signer_name(before_new_key), "host0");
  ASSERT_TRUE(replace_file(own.certificate_path, *read_whole_file(other.certificate_path)).is_ok());
  EXPECT_EQ(get_signer_name(before_new_certificate), "host0");
}

}  // namespace
}  // namespace twinblk
