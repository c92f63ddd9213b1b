"""The nodes of a local cluster under test."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Topology:
    edge_count: int  # Per site.
    spare_count: int = 0  # Servers, and edges of the first site, for membership changes.
    server_count: int = 5
    site_count: int = 2
    mount_count: int = 3
    lease_seconds: int = 3

    def list_site_edges(self, site_index: int) -> list[str]:
        return [f"edge-{site_index * self.edge_count + i}" for i in range(self.edge_count)]

    def list_spare_edges(self) -> list[str]:
        first_index = self.site_count * self.edge_count
        return [f"edge-{first_index + i}" for i in range(self.spare_count) if self.edge_count]
