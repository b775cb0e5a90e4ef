package dev.pmesh.weaver.heap;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.runtime.PerClass;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Modifier;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/** Barriers for fields that are reached by reflection or a handle, as mappers reach them. */
final class ReflectedFields {
  static final Site.Position REFLECTION = new Site.Position("java/lang/reflect/Field", "set", 0);

  private static final Sites SITES = new Sites();

  /** Apart, since a site remembers where its holders have their shadow. */
  private static final Sites STATIC_SITES = new Sites();

  private static final PerClass<Optional<Site>> CONTENTS =
      new PerClass<>() {
        @Override
        protected Optional<Site> workOut(Class<?> type) {
          return Optional.ofNullable(Outline.of(type))
              .map(own -> new Site(REFLECTION, "a collection of " + own.name(), own.name()));
        }
      };

  private static final class Sites extends ClassValue<Map<String, FieldSite>> {
    @Override
    protected Map<String, FieldSite> computeValue(Class<?> type) {
      Outline outline = Outline.of(type);
      Map<String, FieldSite> sites = new HashMap<>();
      if (outline != null) {
        outline
            .fields()
            .forEach(name -> sites.put(name, new FieldSite(REFLECTION, outline.name(), name)));
      }
      return Map.copyOf(sites);
    }
  }

  private ReflectedFields() {}

  static boolean isWoven(Class<?> type) {
    return CONTENTS.get(type).isPresent();
  }

  static void read(Field field, @Nullable Object holder) {
    Actor.pass(Stamps.ofField(holderOf(field, holder), field.getName().hashCode()));
  }

  /** A framework has no barriers for what it then does with an array or a collection. */
  static void handOut(Object value, Member source) {
    Backing backing = Backing.of(value.getClass());
    // The JDK's commonest containers look for their own stamps, key by key.
    if (value.getClass().isArray()
        || (!backing.isInert() && !backing.isWoven && backing.kinds == 0 && !backing.isCache)) {
      Actor.pass(Stamps.inTheTable(value));
    }
    Site site = CONTENTS.get(source.getDeclaringClass()).orElse(null);
    if (site != null) {
      Shown.show(value, backing, site);
    }
  }

  static void write(Field field, @Nullable Object holder) {
    boolean isStatic = Modifier.isStatic(field.getModifiers());
    if (!isStatic && !field.getDeclaringClass().isInstance(holder)) {
      return; // The write is about to fail.
    }
    FieldSite site =
        field.getDeclaringClass().getClassLoader() == null || Label.PUBLIC.covers(Custody.held())
            ? null
            : (isStatic ? STATIC_SITES : SITES).get(field.getDeclaringClass()).get(field.getName());
    if (site != null) {
      Stamps.writeField(holderOf(field, holder), null, site);
    }
  }

  private static Object holderOf(Field field, @Nullable Object holder) {
    return holder == null || Modifier.isStatic(field.getModifiers())
        ? FieldSite.holderOfStatics(Type.getInternalName(field.getDeclaringClass())).intern()
        : holder;
  }

  /** A call of a {@code VarHandle}, a field updater or {@code Unsafe}. It may mean any field. */
  record RawAccess(Call call, boolean writes) implements Effect {
    @Override
    public @Nullable Effect before(Object handle, @Nullable Object holder, @Nullable Object value) {
      if (writes && holder != null && !(value instanceof Sealed)) {
        if (hasContents(holder)) {
          Backing.writeThrough(holder, call);
        }
        for (Class<?> type = holder.getClass(); type != null; type = type.getSuperclass()) {
          SITES.get(type).values().forEach(site -> Stamps.writeField(holder, null, site));
        }
      }
      return call.isUsed() ? this : null;
    }

    @Override
    public void after(Object handle, @Nullable Object holder, @Nullable Object result) {
      if (holder != null && hasContents(holder)) {
        Backing.readThrough(holder);
      } else if (holder != null) {
        Actor.take(Stamps.ofAll(holder));
      }
    }

    /** An array, or a buffer or segment that a handle gives a view of. */
    private static boolean hasContents(Object holder) {
      return holder.getClass().isArray() || holder.getClass().getClassLoader() == null;
    }
  }
}
