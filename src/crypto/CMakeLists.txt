add_component(crypto LIBRARIES twinblk_base PkgConfig::gcrypt TEST_LIBRARIES OpenSSL::Crypto)
