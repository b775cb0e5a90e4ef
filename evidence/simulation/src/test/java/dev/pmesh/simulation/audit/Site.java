package dev.pmesh.simulation.audit;

import dev.pmesh.audit.MemoryDisk;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.Member;
import dev.pmesh.simulation.world.Network;
import dev.pmesh.simulation.world.Post;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A warden's machine: its disk, and the process that runs on it. */
final class Site {
  final Cell cell;
  final Post<StoreProcess> post;
  final List<MemoryDisk> copies = new ArrayList<>();
  MemoryDisk disk = new MemoryDisk();

  Site(Network network, Cell cell, Member member, Map<Member, Site> sites, AuditChecker checker) {
    this.cell = cell;
    post =
        new Post<>(
            network.world(),
            member.name(),
            at -> new StoreProcess(network, this, at, sites, checker));
  }
}
