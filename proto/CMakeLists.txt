# twinblk_proto holds every message. twinblk_grpc adds the stubs of the files that define a service.
set(output_directory ${CMAKE_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${output_directory})
file(GLOB proto_files CONFIGURE_DEPENDS *.proto)

add_library(twinblk_proto STATIC)
add_library(twinblk_grpc STATIC)
foreach(proto_file IN LISTS proto_files)
  cmake_path(GET proto_file STEM stem)
  set(prefix ${output_directory}/proto/${stem})
  add_custom_command(
    OUTPUT ${prefix}.pb.cc ${prefix}.pb.h ${prefix}.grpc.pb.cc ${prefix}.grpc.pb.h
    COMMAND protobuf::protoc -I ${CMAKE_SOURCE_DIR} --cpp_out=${output_directory}
            --grpc_out=${output_directory} --plugin=protoc-gen-grpc=${GRPC_CPP_PLUGIN} ${proto_file}
    DEPENDS ${proto_files})
  target_sources(twinblk_proto PRIVATE ${prefix}.pb.cc)
  file(STRINGS ${proto_file} services REGEX "^service ")
  if(services OR stem STREQUAL "metadata")
    target_sources(twinblk_grpc PRIVATE ${prefix}.grpc.pb.cc)
  endif()
endforeach()

target_include_directories(twinblk_proto SYSTEM PUBLIC ${output_directory})
target_link_libraries(twinblk_proto PUBLIC protobuf::libprotobuf)
target_link_libraries(twinblk_grpc PUBLIC twinblk_proto PkgConfig::grpc)
