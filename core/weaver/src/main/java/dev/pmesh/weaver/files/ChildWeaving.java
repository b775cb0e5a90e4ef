package dev.pmesh.weaver.files;

import static net.bytebuddy.matcher.ElementMatchers.isPrivate;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.takesNoArguments;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.asm.Advice.AssignReturned.ToArguments.ToArgument;
import net.bytebuddy.implementation.bytecode.assign.Assigner.Typing;
import org.jspecify.annotations.Nullable;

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
    weaver.advise("java.lang.ProcessHandleImpl", named("onExit"), HandleEnd.class);
    weaver.advise("java.lang.ProcessHandleImpl", named("isAlive"), HandleAlive.class);
  }

  static final class Start {
    /** Gives the redirects that the child is to have, and the start that has made them. */
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(value = 0, index = 0, typing = Typing.DYNAMIC))
    static @Nullable Object[] enter(
        @Advice.This ProcessBuilder builder, @Advice.Argument(0) Redirect @Nullable [] redirects)
        throws IOException {
      if (!builder.command().isEmpty()) {
        check(builder);
      }
      ChildStart start = new ChildStart(redirects, builder);
      return new @Nullable Object[] {start.redirects(), start};
    }

    private static void check(ProcessBuilder builder) throws IOException {
      File input = builder.redirectInput().file();
      LocalExit exit = LocalExit.process(builder);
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
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    @Advice.AssignReturned.ToReturned
    static @Nullable Process exit(
        @Advice.This ProcessBuilder builder,
        @Advice.Return @Nullable Process child,
        @Advice.Enter Object[] begun)
        throws IOException {
      return ((ChildStart) begun[1]).end(builder, child);
    }
  }

  static final class Pipeline {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.Argument(0) List<ProcessBuilder> builders) throws IOException {
      if (builders.stream().noneMatch(builder -> builder.command().isEmpty())) {
        List<LocalExit> all = builders.stream().map(LocalExit::process).toList();
        for (int i = 1; i < all.size(); i++) {
          all.get(i - 1).leadsTo(all.get(i));
        }
        for (LocalExit child : all) {
          child.checkUnreadOutput();
        }
      }
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit() {
      ChildStart.endPipeline();
    }
  }

  static final class Output {
    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.ToReturned
    static InputStream exit(@Advice.This Process child, @Advice.Return InputStream pipe) {
      return ChildPipe.of(child, pipe);
    }
  }

  static final class HandleEnd {
    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.ToReturned
    static CompletableFuture<ProcessHandle> exit(
        @Advice.This ProcessHandle handle, @Advice.Return CompletableFuture<ProcessHandle> end) {
      RelayedChild child = RelayedChild.of(handle);
      return child == null ? end : child.onExit().thenApply(ended -> handle);
    }
  }

  static final class HandleAlive {
    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.ToReturned
    static boolean exit(@Advice.This ProcessHandle handle, @Advice.Return boolean alive) {
      RelayedChild child = RelayedChild.of(handle);
      return alive || (child != null && child.isAlive());
    }
  }

  static final class Status {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Process child) {
      ChildPipe.statusRead(child);
    }
  }
}
