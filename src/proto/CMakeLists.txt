file(GLOB definitions CONFIGURE_DEPENDS *.proto)
set(output_root ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${output_root})
set(sources)
foreach(definition ${definitions})
  cmake_path(GET definition STEM name)
  set(outputs ${output_root}/proto/${name}.pb.cc ${output_root}/proto/${name}.pb.h)
  set(depfile ${CMAKE_CURRENT_BINARY_DIR}/${name}.d)
  add_custom_command(
    OUTPUT ${outputs}
    COMMAND protobuf::protoc --cpp_out=${output_root} -I${PROJECT_SOURCE_DIR}/src ${definition}
            --dependency_out=${depfile}
    DEPFILE ${depfile})
  list(APPEND sources ${outputs})
endforeach()

add_library(epochfs_proto STATIC ${sources})
target_include_directories(epochfs_proto SYSTEM PUBLIC ${output_root})
target_link_libraries(epochfs_proto PUBLIC protobuf::libprotobuf)
