add_component(crypto LIBRARIES twinblk_base absl::strings PkgConfig::gcrypt
  TEST_LIBRARIES OpenSSL::Crypto)
