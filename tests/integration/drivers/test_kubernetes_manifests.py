"""The manifests against a real API server, with strict validation and RBAC."""

import re
import subprocess
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest
import yaml  # type: ignore[import]

from driver_installation import enter_private_machine
from local_cluster import REPOSITORY, run_program, wait_until
from programs import get_program_path

SendRequest = Callable[..., subprocess.CompletedProcess[str]]


@pytest.fixture
def send_request(scratch_directory: Path) -> Iterator[SendRequest]:
    def run_curl(path: str, *options: str) -> subprocess.CompletedProcess[str]:
        return run_program(
            "curl", "--noproxy", "*", "--fail-with-body", "--oauth2-bearer", "token", "--cacert",
            scratch_directory / "apiserver.crt", f"https://127.0.0.1:6443/{path}", *options,
            expected_exit_code=None)

    (scratch_directory / "tokens.csv").write_text("token,admin,1,system:masters\n")
    run_program("openssl", "genrsa", "-out", scratch_directory / "accounts.key")
    server_command = [str(get_program_path("kube-apiserver")), *(
        "--etcd-servers http://127.0.0.1:2379 --cert-dir . --bind-address 127.0.0.1 "
        "--advertise-address 127.0.0.1 --endpoint-reconciler-type none --authorization-mode RBAC "
        "--token-auth-file tokens.csv --service-account-key-file accounts.key "
        "--service-account-signing-key-file accounts.key --service-account-issuer https://localhost"
    ).split()]
    with enter_private_machine(), ExitStack() as cleanup:
        for command in (["etcd"], server_command):
            process = cleanup.enter_context(subprocess.Popen(command, cwd=scratch_directory))
            cleanup.callback(process.kill)
        for path in ("readyz", "api/v1/namespaces/default"):
            wait_until(lambda: run_curl(path).returncode == 0, f"the API server has {path}")
        yield run_curl


def test_sidecars_know_the_stable_api_of_volume_attributes_classes() -> None:
    """Earlier major versions use only storage.k8s.io/v1beta1, and only with a feature gate."""
    text = (REPOSITORY / "drivers/kubernetes/driver.yaml").read_text()
    major_versions = dict(re.findall(r"sig-storage/csi-(\w+):v(\d+)\.", text))
    assert int(major_versions["provisioner"]) >= 6 and int(major_versions["resizer"]) >= 2


def test_api_server_accepts_the_manifests(send_request: SendRequest) -> None:
    def create_object(manifest: dict[str, Any]) -> Any:
        version, kind = manifest["apiVersion"], manifest["kind"].lower()
        path = f"apis/{version}" if "/" in version else f"api/{version}"
        if namespace := manifest.get("metadata", {}).get("namespace"):
            path += f"/namespaces/{namespace}"
        path += f"/{kind}{'es' if kind.endswith('s') else 's'}?fieldValidation=Strict"
        return yaml.safe_load(send_request(path, "-H", "Content-Type: application/yaml",
                                           "--data-binary", yaml.safe_dump(manifest)).stdout)

    for name in ("driver.yaml", "example-claim.yaml"):
        for manifest in yaml.safe_load_all((REPOSITORY / "drivers/kubernetes" / name).read_text()):
            response = create_object(manifest)
            assert response["kind"] == manifest["kind"], response
    assert "unknown field" in create_object(manifest | {"misspelled": 1})["message"]
    for group, resource, is_allowed in (("storage.k8s.io", "volumeattachments", True),
                                        ("", "persistentvolumes", True), ("", "secrets", False)):
        assert create_object({
            "apiVersion": "authorization.k8s.io/v1", "kind": "SubjectAccessReview",
            "spec": {"user": "system:serviceaccount:twinblk:controller",
                     "resourceAttributes": {"group": group, "resource": resource, "verb": "list"}},
        })["status"]["allowed"] == is_allowed
