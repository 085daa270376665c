"""Expected: `export --output` replaces neither another device's bundle nor a device's private key.

Release 0.7.0 replaced any file. The control exports to a new path.
"""

from pathlib import Path

from support.bundles import export_bundle
from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet

fleet = Fleet()
camp, office = fleet.add_node("camp"), fleet.add_node("office")
office.create_board()
paths = [Path(fleet.directory, "camp.bundle"), Path(office.directory, "identity.pem")]
export_bundle(camp, str(paths[0]))
contents = {path: path.read_bytes() for path in paths}
for path in paths:
    run_cli(office, "export", "--output", f"{path}.csv" if IS_CONTROL else str(path))
replaced = [path.name for path in paths if path.read_bytes() != contents[path]]
check_condition(not replaced, f"the exports have replaced {replaced}")
