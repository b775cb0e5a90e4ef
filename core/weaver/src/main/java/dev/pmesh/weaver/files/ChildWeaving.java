package dev.pmesh.weaver.files;

import static net.bytebuddy.matcher.ElementMatchers.isPrivate;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.takesNoArguments;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.runtime.Internals;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import net.bytebuddy.asm.Advice;

/** Guards child processes: their arguments, their input, and what comes back from them. */
@AutoService(Weaving.class)
public final class ChildWeaving implements Weaving {
  @Override
  public void declare(Weaver weaver) {
    weaver.advise("java.lang.ProcessBuilder", named("start").and(isPrivate()), Start.class);
    weaver.advise("java.lang.ProcessBuilder", named("startPipeline"), Pipeline.class);
    weaver.advise(
        "java.lang.ProcessImpl", namedOneOf("getInputStream", "getErrorStream"), Output.class);
    weaver.advise(
        "java.lang.ProcessImpl",
        namedOneOf("waitFor", "exitValue").and(takesNoArguments()),
        Status.class);
  }

  static final class Start {
    @Advice.OnMethodEnter(inline = false)
    static long enter(@Advice.This ProcessBuilder builder) throws IOException {
      long version = version();
      if (builder.command().isEmpty()) {
        return version;
      }
      File input = builder.redirectInput().file();
      LocalExit exit = LocalExit.process(builder, null);
      Label fed = input == null ? Label.PUBLIC : Contents.labelOf(input.getPath());
      exit.checkUnreadOutput();
      Zone zone = Exits.uncheckedWriter(fed);
      // The child's output may come back to this thread.
      Contents.gain(zone == null || input == null ? null : zone.label());
      if (zone != null) {
        exit.check(zone);
      } else {
        exit.countPublic();
      }
      return version;
    }

    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.This ProcessBuilder builder,
        @Advice.Return Process child,
        @Advice.Enter long version)
        throws IOException {
      LocalExit exit = LocalExit.process(builder, child);
      Zone starter = Exits.uncheckedWriter();
      if (starter != null) {
        exit.give(starter.label());
      }
      guardInput(child, exit);
      watch(exit, child, version);
    }
  }

  private static long version() {
    Gate gate = Exits.lastGate();
    return gate == null ? 0 : gate.lastPolicy().version();
  }

  private static void watch(LocalExit exit, Process child, long checkedUnder) {
    Gate gate = Exits.lastGate();
    if (gate != null && exit.hasUnreadOutput()) {
      RunningChildren.watch(gate, exit, child, checkedUnder);
    }
  }

  private static void guardInput(Process child, LocalExit exit) throws IOException {
    if (Internals.bottom(child.getOutputStream()) instanceof FileOutputStream input) {
      exit.isBehind(input.getFD());
    }
  }

  static final class Pipeline {
    @Advice.OnMethodEnter(inline = false)
    static long enter(@Advice.Argument(0) List<ProcessBuilder> builders) throws IOException {
      long version = version();
      if (builders.stream().noneMatch(builder -> builder.command().isEmpty())) {
        for (LocalExit child : LocalExit.pipeline(builders, List.of())) {
          child.checkUnreadOutput();
        }
      }
      return version;
    }

    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.Argument(0) List<ProcessBuilder> builders,
        @Advice.Return List<Process> children,
        @Advice.Enter long version)
        throws IOException {
      if (children.isEmpty()) {
        return;
      }
      List<LocalExit> all = LocalExit.pipeline(builders, children);
      guardInput(children.get(0), all.get(0));
      for (int i = 0; i < all.size() - 1; i++) {
        watch(all.get(i), children.get(i), version);
      }
      try {
        Label fed = Label.PUBLIC;
        for (LocalExit child : all) {
          child.give(fed);
          fed = fed.join(child.ofUnreadOutput());
        }
      } catch (RefusedException refused) {
        children.forEach(Process::destroyForcibly);
        throw new IOException(refused.getMessage(), refused);
      }
    }
  }

  static final class Output {
    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.ToReturned
    static InputStream exit(@Advice.This Process child, @Advice.Return InputStream pipe) {
      return ChildPipe.of(child, pipe);
    }
  }

  static final class Status {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Process child) {
      ChildPipe.statusRead(child);
    }
  }
}
