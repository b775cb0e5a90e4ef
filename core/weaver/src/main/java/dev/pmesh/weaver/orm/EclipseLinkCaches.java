package dev.pmesh.weaver.orm;

import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import dev.pmesh.weaver.futures.Futures;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.List;

/**
 * Labels each entity in EclipseLink's caches. By default all sessions share one, and a commit
 * merges its changes into the entities there.
 */
@AutoService(Weaving.class)
public final class EclipseLinkCaches implements Weaving {
  private static final String INTERNAL = "org.eclipse.persistence.internal.identitymaps.";

  @Override
  public void declare(Weaver weaver) {
    for (String entry : List.of("CacheKey", "WeakCacheKey")) {
      weaver.advise(INTERNAL + entry, named("getObject"), MyBatisCaches.Hit.class);
    }
    for (String entry : List.of("CacheKey", "WeakCacheKey", "SoftCacheKey")) {
      weaver.advise(INTERNAL + entry, named("setObject"), Futures.Give.class);
    }
    // A commit takes this lock to merge.
    weaver.advise(INTERNAL + "CacheKey", named("acquireNoWait"), Futures.Give.class);
    weaver.advise(INTERNAL + "CacheKey", named("acquire"), Futures.Give.class);
  }
}
