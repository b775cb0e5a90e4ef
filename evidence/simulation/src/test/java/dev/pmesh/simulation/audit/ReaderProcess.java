package dev.pmesh.simulation.audit;

import static dev.pmesh.simulation.world.World.SECOND;

import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.simulation.world.Mark;
import dev.pmesh.simulation.world.Network;
import dev.pmesh.simulation.world.Node;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An auditor who keeps asking every warden for everything. */
final class ReaderProcess extends Node {
  private final Collection<Site> sites;
  private final AuditChecker checker;

  ReaderProcess(Network network, String address, Collection<Site> sites, AuditChecker checker) {
    super(network, address);
    this.sites = sites;
    this.checker = checker;
  }

  @Override
  protected void start() {
    every(5 * SECOND, this::query);
  }

  private void query() {
    long askedAt = world.now();
    List<@Nullable Map<AuditId, String>> answers = new ArrayList<>();
    for (Site site : sites) {
      StoreProcess warden = site.post.node();
      network.<Map<AuditId, String>>call(
          this,
          warden,
          reply -> reply.accept(warden.query()),
          answer -> {
            answers.add(answer);
            if (answers.size() == sites.size()) {
              judge(askedAt, answers);
            }
          });
    }
  }

  private void judge(long askedAt, List<@Nullable Map<AuditId, String>> answers) {
    if (answers.contains(null)) {
      mark(Mark.INCOMPLETE_QUERY);
      return;
    }
    Map<AuditId, String> found = new HashMap<>();
    answers.forEach(found::putAll);
    mark(Mark.COMPLETE_QUERY);
    checker.completeQuery(askedAt, found);
  }
}
