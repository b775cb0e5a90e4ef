package dev.pmesh.simulation.audit;

import static dev.pmesh.simulation.world.World.MILLI;
import static dev.pmesh.simulation.world.World.SECOND;

import dev.pmesh.audit.MemoryDisk;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.simulation.world.Chaos;
import dev.pmesh.simulation.world.Mark;
import dev.pmesh.simulation.world.Network;
import dev.pmesh.simulation.world.Post;
import dev.pmesh.simulation.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writers, cells and a reader under faults, and then their recovery. */
public final class AuditScenario {
  private static final int SECONDS_OF_FAULTS = 25;
  private static final long RECOVERY = 30 * SECOND;

  private record Spoilt(Site site, boolean decayed) {}

  private final World world;
  private final Network network;
  private final AuditChecker checker;
  private final List<Cell> cells = new ArrayList<>();
  private final Map<Member, Site> sites = new LinkedHashMap<>();
  private final List<Post<WriterProcess>> writers = new ArrayList<>();
  private final List<Post<?>> posts = new ArrayList<>();
  private final Map<Cell, Spoilt> spoilt = new HashMap<>();

  public AuditScenario(World world) {
    this.world = world;
    network = new Network(world, SECOND);
    checker = new AuditChecker(world);
    for (String name : world.chance(0.7) ? List.of("a") : List.of("a", "b")) {
      Cell cell = new Cell(name, Stream.of(1, 2, 3).map(i -> new Member(name + i, "")).toList());
      cells.add(cell);
      cell.wardens().forEach(m -> sites.put(m, new Site(network, cell, m, sites, checker)));
    }
    for (String name : List.of("writer1", "writer2")) {
      writers.add(
          new Post<>(world, name, at -> new WriterProcess(network, at, cells, sites, checker)));
    }
    sites.values().forEach(site -> posts.add(site.post));
    posts.addAll(writers);
    posts.add(
        new Post<>(world, "reader", at -> new ReaderProcess(network, at, sites.values(), checker)));
    checker.expectFullAnswers(cells.size() == 1);
  }

  public void run() {
    Chaos chaos = new Chaos(network, posts);
    chaos.sometimes(() -> losePower(anySite()));
    chaos.sometimes(this::killMidWrite);
    chaos.sometimes(this::fillDisk);
    chaos.sometimes(this::spoilDisk);
    chaos.ambush(Mark.RECORD_CONFIRMED, this::spoilDisk);
    chaos.ambush(Mark.RECORD_CONFIRMED, this::blackout);
    chaos.sometimes(this::strandFirstCopy);
    chaos.ambush(Mark.WARDEN_CAUGHT_UP, this::spoilDisk);
    chaos.rage(SECONDS_OF_FAULTS);
    long calmAt = world.now();
    world.await(RECOVERY, 2 * SECOND, () -> lacking(calmAt));
  }

  /** Recovered: records are taken again, and each earlier one is on all three disks of a cell. */
  private @Nullable String lacking(long calmAt) {
    if (writers.stream().anyMatch(writer -> writer.node().lastConfirmedAt() < calmAt)) {
      return "a writer gets nothing confirmed";
    }
    Map<AuditId, String> everywhere = new HashMap<>();
    Map<AuditId, String> anywhere = new HashMap<>();
    for (Cell cell : cells) {
      List<Map<AuditId, String>> answers = new ArrayList<>();
      for (Member member : cell.wardens()) {
        StoreProcess warden = sites.get(member).post.node();
        Map<AuditId, String> answer = warden.alive() ? warden.query() : null;
        if (answer == null) {
          return member.name() + " answers no query";
        }
        answers.add(answer);
        anywhere.putAll(answer);
      }
      answers.forEach(answer -> answers.get(0).entrySet().retainAll(answer.entrySet()));
      everywhere.putAll(answers.get(0));
    }
    checker.missing(calmAt, anywhere).ifPresent(id -> world.fail("lost record: " + id));
    return checker.missing(calmAt, everywhere).map(id -> id + " is not repaired").orElse(null);
  }

  private Site anySite() {
    return world.pick(List.copyOf(sites.values()));
  }

  private void blackout() {
    sites.values().forEach(this::losePower);
  }

  private void losePower(Site site) {
    site.post.node().tearWrite();
    site.post.node().mark(Mark.POWER_LOSS);
    site.post.restart(network.faultLength());
    site.disk = site.disk.afterPowerLoss(world.random());
  }

  /** What was written stays in the page cache, where the next process finds it. */
  private void killMidWrite() {
    for (Site site : sites.values()) {
      if (site.post.node().tearWrite()) {
        site.post.restart(world.anyScale(MILLI, SECOND));
      }
    }
  }

  private void fillDisk() {
    Site site = anySite();
    MemoryDisk disk = site.disk;
    disk.full = true;
    site.post.node().mark(Mark.FULL_DISK);
    world.after(network.faultLength(), () -> disk.full = false);
  }

  /**
   * The promise holds for one bad disk in a cell, and for the next once the cell has repaired it.
   */
  private void spoilDisk() {
    spoil(anySite());
  }

  /** One warden has a record, and loses it, while the writer cannot reach the others. */
  private void strandFirstCopy() {
    Site site = anySite();
    String near = site.post.name();
    network.cut(
        world.between(2 * SECOND, 6 * SECOND),
        (from, to) -> from.startsWith("writer") && !to.equals(near));
    world.after(world.between(0, 2 * SECOND), () -> spoil(site));
  }

  private void spoil(Site site) {
    sites.values().forEach(each -> each.copies.add(each.disk.afterPowerLoss(world.random())));
    Spoilt last = spoilt.get(site.cell);
    if (last != null) {
      if (last.decayed || !last.site.post.node().isCaughtUp()) {
        return;
      }
      checker.expectFullAnswers(false);
      site.post.node().mark(Mark.SECOND_BAD_AUDIT_DISK);
    }
    if (world.chance(0.25)) {
      // Decay can go unnoticed for any length of time, so no other disk may follow it.
      spoilt.put(site.cell, new Spoilt(site, true));
      decay(site);
      return;
    }
    spoilt.put(site.cell, new Spoilt(site, false));
    boolean empty = world.chance(0.5);
    site.post.node().mark(empty ? Mark.EMPTY_AUDIT_DISK : Mark.OLD_AUDIT_DISK);
    site.post.restart(network.faultLength());
    site.disk = empty ? new MemoryDisk() : world.pick(site.copies).afterPowerLoss(world.random());
  }

  private void decay(Site site) {
    for (String name : site.disk.list()) {
      long size = site.disk.open(name).size();
      if (size > 0 && world.chance(0.5)) {
        int position = (int) world.between(0, size - 1);
        site.post.node().log(() -> name + " decays at " + position);
        site.disk.flip(name, position);
      }
    }
  }
}
