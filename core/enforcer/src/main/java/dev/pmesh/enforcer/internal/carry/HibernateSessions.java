package dev.pmesh.enforcer.internal.carry;

import static net.bytebuddy.matcher.ElementMatchers.nameMatches;

import com.google.auto.service.AutoService;
import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Level;
import dev.pmesh.enforcer.internal.weave.Weaver;
import dev.pmesh.enforcer.internal.weave.Weaving;
import dev.pmesh.policy.Label;
import java.util.Map;
import net.bytebuddy.asm.Advice;

/**
 * A Hibernate session answers from the entities that it holds, and writes their changes when it is
 * flushed. So a zone that does either gains the labels of the other zones that have used it.
 */
@AutoService(Weaving.class)
public final class HibernateSessions implements Weaving {
  private static final Map<Object, Users> USERS = new MapMaker().weakKeys().makeMap();

  @Override
  public void declare(Weaver weaver) {
    weaver.advise(
        "org.hibernate.engine.internal.StatefulPersistenceContext",
        nameMatches(
            "(add|get|contains|claim)Entity(Holder.*)?|getEntry|getCollection|getProxy"
                + "|reentrantSafeEntityEntries"),
        Use.class);
  }

  static final class Use {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object context) {
      Users users = USERS.computeIfAbsent(context, first -> new Users());
      users.add(Level.current());
      Label label = users.label();
      if (!Custody.covers(label)) {
        Custody.gainOrKeep(label, "a Hibernate session");
      }
    }
  }
}
