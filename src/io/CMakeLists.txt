add_component(io LIBRARIES twinblk_base OpenSSL::SSL OpenSSL::Crypto PkgConfig::uring)
