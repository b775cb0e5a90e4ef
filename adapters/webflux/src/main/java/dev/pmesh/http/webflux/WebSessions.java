package dev.pmesh.http.webflux;

import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import com.google.common.base.Preconditions;
import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * Gives each attribute of WebFlux's sessions the labels of all requests that set or removed it.
 * Spring's own code, which has no barriers, reads them. Public only so that the agent can create
 * it.
 */
@AutoService(Weaving.class)
public final class WebSessions implements Weaving {
  /** By a session's own map of attributes. */
  private static final Map<Object, Map<Object, Label>> LABELS = new MapMaker().weakKeys().makeMap();

  @Override
  public void declare(Weaver weaver) {
    weaver.advise(
        "org.springframework.web.server.session.InMemoryWebSessionStore$InMemoryWebSession",
        named("getAttributes"),
        GetAttributes.class);
  }

  static final class GetAttributes {
    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.ToReturned
    static Map<String, Object> exit(@Advice.Return Map<String, Object> values) {
      return new Attributes(
          values, LABELS.computeIfAbsent(values, first -> new ConcurrentHashMap<>()));
    }
  }

  /** A writer raises the label before it sets the value, and a reader takes it after the value. */
  private static final class Attributes extends AbstractMap<String, Object>
      implements ConcurrentMap<String, Object> {
    private final Map<String, Object> values;
    private final Map<Object, Label> labels;

    Attributes(Map<String, Object> values, Map<Object, Label> labels) {
      this.values = values;
      this.labels = labels;
    }

    private void write(Object name) {
      Label written = Zone.find().map(Zone::label).orElseGet(Custody::ofResults);
      if (!Label.PUBLIC.covers(written)) {
        labels.merge(name, written, Label::join);
      }
    }

    private void read(Object name) {
      Label label = labels.get(name);
      if (label != null) {
        Zone.find().ifPresent(zone -> zone.boundary().admit(label, zone.id()).orThrow());
        Custody.gainOrKeep(label, "the session");
      }
    }

    private @Nullable Object read(Object name, @Nullable Object value) {
      read(name);
      return value;
    }

    private boolean read(Object name, boolean outcome) {
      read(name);
      return outcome;
    }

    private <T> T readAll(T result) {
      labels.keySet().forEach(this::read);
      return result;
    }

    @Override
    public @Nullable Object get(Object name) {
      return read(name, values.get(name));
    }

    @Override
    public boolean containsKey(Object name) {
      return get(name) != null;
    }

    @Override
    public @Nullable Object put(String name, Object value) {
      write(name);
      return old(name, values.put(name, value));
    }

    @Override
    public @Nullable Object remove(Object name) {
      write(name);
      return old(name, values.remove(name));
    }

    @Override
    public boolean remove(Object name, Object value) {
      write(name);
      return read(name, values.remove(name, value));
    }

    /** A first write reads nothing. */
    private @Nullable Object old(Object name, @Nullable Object value) {
      return value == null ? null : read(name, value);
    }

    @Override
    public @Nullable Object putIfAbsent(String name, Object value) {
      write(name);
      return read(name, values.putIfAbsent(name, value));
    }

    @Override
    public @Nullable Object replace(String name, Object value) {
      write(name);
      return read(name, values.replace(name, value));
    }

    @Override
    public boolean replace(String name, Object expected, Object value) {
      write(name);
      return read(name, values.replace(name, expected, value));
    }

    /** Spring asks this of each session that it saves. */
    @Override
    public boolean isEmpty() {
      return values.isEmpty();
    }

    @Override
    public void clear() {
      values.keySet().forEach(this::write);
      values.clear();
    }

    @Override
    public Set<Entry<String, Object>> entrySet() {
      return new AbstractSet<>() {
        @Override
        public int size() {
          return readAll(values.size());
        }

        @Override
        public Iterator<Entry<String, Object>> iterator() {
          // A copy, so that no later write shows without its label.
          return new Entries(readAll(Map.copyOf(values)).entrySet().iterator());
        }
      };
    }

    private final class Entries implements Iterator<Entry<String, Object>> {
      private final Iterator<Entry<String, Object>> copied;
      private @Nullable String last;

      Entries(Iterator<Entry<String, Object>> copied) {
        this.copied = copied;
      }

      @Override
      public boolean hasNext() {
        return copied.hasNext();
      }

      @Override
      public Entry<String, Object> next() {
        Entry<String, Object> entry = copied.next();
        last = entry.getKey();
        return new SimpleEntry<>(entry) {
          @Override
          public Object setValue(Object value) {
            put(getKey(), value);
            return super.setValue(value);
          }
        };
      }

      @Override
      public void remove() {
        Preconditions.checkState(last != null, "there is no entry to remove");
        Attributes.this.remove(last);
        last = null;
      }
    }
  }
}
