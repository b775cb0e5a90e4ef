package dev.pmesh.weaver.orm;

import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import dev.pmesh.weaver.caches.Ledger;
import dev.pmesh.weaver.futures.Futures;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/** Gives each of MyBatis's caches, a session's or a mapper's, the label of all that it has held. */
@AutoService(Weaving.class)
public final class MyBatisCaches implements Weaving {
  private static final String CACHE = "org.apache.ibatis.cache.impl.PerpetualCache";

  @Override
  public void declare(Weaver weaver) {
    weaver.advise(CACHE, named("putObject"), Futures.Give.class);
    weaver.advise(CACHE, named("getObject"), Hit.class);
    // A session's results reach a mapper's cache at its commit, maybe in an outer zone.
    weaver.advise(
        "org.apache.ibatis.cache.decorators.TransactionalCache",
        named("putObject"),
        Futures.Give.class);
    weaver.advise(
        "org.apache.ibatis.cache.decorators.TransactionalCache", named("commit"), Commit.class);
  }

  static final class Hit {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object cache, @Advice.Return @Nullable Object value) {
      if (value != null) {
        Mark.takeOnThread(cache, Ledger.ORIGIN);
      }
    }
  }

  static final class Commit {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object pending) {
      Mark.takeOnThread(pending, Ledger.ORIGIN);
    }
  }
}
