package dev.pmesh.promisecheck.run;

import dev.pmesh.promisecheck.client.ServiceMain;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.history.Recorder;
import dev.pmesh.promisecheck.run.Timeline.Step;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Launch;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * One process of this machine. It suffers its steps of the timeline, and is restarted if it dies.
 */
class Victim {
  private static final String SYNCS = "fsync,fdatasync";

  /** A node's folder, and whether its peers hold enough for it to be lost now. */
  record Disk(Path dir, Callable<Boolean> expendable) {}

  final String name;
  final Machine machine;
  final Recorder recorder;
  Child child;
  private final String address;
  private final @Nullable Disk disk;
  private long startedAt;

  Victim(String name, String address, Child child, @Nullable Disk disk, Machine machine) {
    this.name = name;
    this.address = address;
    this.child = child;
    this.disk = disk;
    this.machine = machine;
    recorder = machine.recorder;
  }

  /** Runs until interrupted. */
  final void live(List<Step> timeline, long start) throws IOException, InterruptedException {
    long booted = ManagementFactory.getRuntimeMXBean().getStartTime() * 1000;
    if (booted > start) {
      // The machine is back from a power cut. As after a kill, the process is down until it
      // listens.
      startedAt = booted;
    }
    if (disk != null) {
      Chores.sleepUntil(start);
      child.pause();
      changeDisk(Action.PAUSE, disk.dir());
      child.resume();
    }
    Agenda agenda = new Agenda();
    for (Step step : timeline) {
      boolean due = start + step.at() > Event.now() - Event.SECOND;
      if (step.target().equals(name) && agenda.takes(step.action(), due)) {
        watchUntil(start + step.at());
        try {
          suffer(step);
        } catch (IOException | RuntimeException e) {
          LoggerFactory.getLogger(Victim.class).error("{} failed", step, e);
          recorder.note(Kind.DIED, name, Event.now(), step.action() + " failed: " + e);
        }
      }
    }
    watchUntil(Long.MAX_VALUE);
  }

  private void watchUntil(long time) throws InterruptedException {
    while (Event.now() < time) {
      if (!child.alive()) {
        int code = child.exitCode();
        if (code != ServiceMain.CRASHED_ON_PURPOSE && code != ServiceMain.NOT_STARTED) {
          recorder.note(Kind.DIED, name, Event.now(), "exit " + code);
          Thread.sleep(500);
        }
        restart();
      } else if (startedAt != 0 && Chores.listening(address)) {
        recorder.note(Kind.BACK, name, startedAt, "");
        startedAt = 0;
      }
      Thread.sleep(20);
    }
  }

  void suffer(Step step) throws IOException, InterruptedException {
    long began = Event.now();
    switch (step.action()) {
      case UPGRADE -> {
        child.stop();
        recorder.note(Kind.FAULT, name, began, step.action().name());
        relaunch(machine.upgrade.later(name));
      }
      case SLOW_DISK -> {
        delaySyncsUntil(began + step.lasts());
        recorder.note(Kind.FAULT, name, began, step.action().name());
      }
      case GROW -> {
        Launch longer = machine.added.introduceTo(child.launch());
        child.stop();
        recorder.note(Kind.FAULT, name, began, step.action().name());
        relaunch(longer);
      }
      case REBALANCE -> machine.added.giveShare();
      case BACK_UP_ROOTS -> RootRestore.backUp(machine, name);
      case RESTORE_ROOTS -> {
        child.kill();
        Chores.sleepUntil(began + step.lasts());
        recorder.note(Kind.FAULT, name, began, step.action().name());
        Launch old = child.launch();
        relaunch(new Launch(old.name(), RootRestore.wipe(machine, name, old.command()), old.dir()));
      }
      case STARVE -> {
        while (Event.now() < began + step.lasts()) {
          child.pause();
          Thread.sleep(700);
          child.resume();
          Thread.sleep(100);
        }
        recorder.note(Kind.FAULT, name, began, step.action().name());
      }
      default -> halt(step);
    }
  }

  private void delaySyncsUntil(long end) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("strace", "-qqf", "-etrace=" + SYNCS));
    command.add("-einject=" + SYNCS + ":delay_enter=1s");
    Stream.concat(Stream.of(child.handle()), child.handle().descendants())
        .forEach(process -> command.add("-p" + process.pid()));
    Process tracer =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    try {
      Chores.sleepUntil(end);
      if (!tracer.isAlive()) {
        throw new IOException("strace could not attach to " + name);
      }
    } finally {
      tracer.destroy();
    }
  }

  final void relaunch(Launch launch) {
    startedAt = Event.now();
    child = Child.start(launch);
  }

  private void halt(Step step) throws IOException, InterruptedException {
    Action action = step.action();
    boolean swap = action == Action.OLD_DISK || action == Action.EMPTY_DISK;
    if (swap && (disk == null || !Chores.within(2, "check the peers", disk.expendable()))) {
      action = Action.KILL;
    }
    long began = Event.now();
    switch (action) {
      case PAUSE -> child.pause();
      case STOP -> child.stop();
      default -> child.kill();
    }
    if (disk != null && action != Action.PAUSE) {
      changeDisk(action, disk.dir());
    }
    if (swap && action != Action.KILL) {
      machine.noteLostDisk(name, address);
    }
    Chores.sleepUntil(began + step.lasts());
    recorder.note(Kind.FAULT, name, began, action.name());
    if (action == Action.PAUSE) {
      child.resume();
    } else {
      restart();
    }
  }

  /** Empties a halted node's folder, puts its old copy back, or else makes that copy anew. */
  private static void changeDisk(Action action, Path dir) throws IOException, InterruptedException {
    Path old = dir.resolveSibling(dir.getFileName() + ".old");
    switch (action) {
      case EMPTY_DISK -> Chores.shell("rm", "-rf", dir);
      case OLD_DISK -> replace(dir, old);
      default -> replace(old, dir);
    }
  }

  static void replace(Path dir, Path with) throws IOException, InterruptedException {
    Chores.shell("rm", "-rf", dir);
    Chores.shell("cp", "-a", with, dir);
  }

  final void restart() {
    startedAt = Event.now();
    child.start();
  }
}
