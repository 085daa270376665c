"""Exports and imports bundles through the command line."""

from support.cli import run_cli
from support.fleet import Node


def export_bundle(node: Node, path: str) -> None:
    result = run_cli(node, "bundle", "export", path)
    assert result.returncode == 0, result.stderr


def import_bundle(node: Node, path: str, reply_path: str | None = None) -> str:
    """Returns the command's output."""
    result = run_cli(node, "bundle", "import", path, *(("--reply", reply_path) if reply_path else ()))
    assert result.returncode == 0, result.stderr
    return str(result.stdout)
