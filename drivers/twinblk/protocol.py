"""The message classes of the operator API and of CSI, from the package's descriptor set."""

from importlib import resources
from typing import Any, NamedTuple, TypeAlias

from google.protobuf import descriptor_pb2, descriptor_pool, message_factory  # type: ignore[import]

Message: TypeAlias = Any

VERSION = resources.files("twinblk").joinpath("version.txt").read_text().strip()

# A private pool cannot conflict with the definitions of another library in the same process.
_POOL = descriptor_pool.DescriptorPool()
for _file in descriptor_pb2.FileDescriptorSet.FromString(
        resources.files("twinblk").joinpath("descriptors.pb").read_bytes()).file:
    _POOL.Add(_file)
_FACTORY = message_factory.MessageFactory(_POOL)


class Method(NamedTuple):
    path: str
    request_class: Any
    response_class: Any

    def make_stub(self, channel: Any) -> Any:
        return channel.unary_unary(
            self.path, self.request_class.SerializeToString, self.response_class.FromString)


def get_message_class(full_name: str) -> Any:
    return _FACTORY.GetPrototype(_POOL.FindMessageTypeByName(full_name))


def get_methods(service_name: str) -> dict[str, Method]:
    return {
        method.name: Method(f"/{service_name}/{method.name}",
                            _FACTORY.GetPrototype(method.input_type),
                            _FACTORY.GetPrototype(method.output_type))
        for method in _POOL.FindServiceByName(service_name).methods}
