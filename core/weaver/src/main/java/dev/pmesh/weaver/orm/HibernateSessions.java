package dev.pmesh.weaver.orm;

import static net.bytebuddy.matcher.ElementMatchers.nameMatches;

import com.google.auto.service.AutoService;
import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Level;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.marks.Users;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.Map;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * A Hibernate session answers from the entities that it holds, and writes their changes when it is
 * flushed. So a zone that does either gains the labels of the other zones that have used it. A lazy
 * collection or proxy no longer asks its session once it is loaded, so it keeps its loader's label.
 */
@AutoService(Weaving.class)
public final class HibernateSessions implements Weaving {
  private static final Map<Object, Users> USERS = new MapMaker().weakKeys().makeMap();
  private static final Map<Object, Load> LOADS = new MapMaker().weakKeys().makeMap();
  private static final String ORIGIN = "a Hibernate session";

  private record Load(Label label, @Nullable Level loader) {}

  @Override
  public void declare(Weaver weaver) {
    weaver.advise(
        "org.hibernate.engine.internal.StatefulPersistenceContext",
        nameMatches(
            "(add|get|contains|claim)Entity(Holder.*)?|getEntry|getCollection|getProxy"
                + "|reentrantSafeEntityEntries"),
        Use.class);
    weaver.advise(
        "org.hibernate.collection.spi.AbstractPersistentCollection",
        nameMatches("read\\w*|\\w*[iI]nitialize|setInitialized|forceInitialization"),
        UseLazy.class);
    weaver.advise(
        "org.hibernate.proxy.AbstractLazyInitializer",
        nameMatches("initialize\\w*|[gs]etImplementation"),
        UseLazy.class);
  }

  /** Each way to load a part has this advice, so the first to find it loaded is its loader. */
  static final class UseLazy {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object part, @Advice.FieldValue("initialized") boolean loaded) {
      if (!loaded) {
        return;
      }
      Load load =
          LOADS.computeIfAbsent(part, first -> new Load(Custody.ofResults(), Level.current()));
      if (!Custody.covers(load.label) && !Custody.wasReleased(load.loader, load.label)) {
        Custody.gainOrKeep(load.label, ORIGIN);
      }
    }
  }

  static final class Use {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object context) {
      Users users = USERS.computeIfAbsent(context, first -> new Users());
      users.add(Level.current());
      Label label = users.label();
      if (!Custody.covers(label)) {
        Custody.gainOrKeep(label, ORIGIN);
      }
    }
  }
}
