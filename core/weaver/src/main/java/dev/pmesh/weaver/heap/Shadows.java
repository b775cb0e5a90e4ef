package dev.pmesh.weaver.heap;

import static java.util.Objects.requireNonNull;

import dev.pmesh.policy.Label;
import dev.pmesh.weaver.runtime.PerClass;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/**
 * The field in which a woven class keeps the stamps of its own fields, so that they die with their
 * object. Reflection does not show it. A class that was loaded before the agent can gain none, and
 * uses {@link Cells}.
 *
 * <p>An object that is made in a zone is born with its request's shadow. That request's writes only
 * list their field, as a bit in a second field. Any other write leaves a {@link Stamp}.
 */
final class Shadows {
  static final long NONE = -1;

  private static final PerClass<Layout[]> LAYOUTS =
      new PerClass<>() {
        @Override
        protected Layout[] workOut(Class<?> type) {
          return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
              .filter(declaring -> offsetIn(declaring) != NONE)
              .map(declaring -> new Layout(declaring, declaring == type))
              .toArray(Layout[]::new);
        }
      };

  private static final PerClass<long[]> OFFSETS =
      new PerClass<>() {
        @Override
        protected long[] workOut(Class<?> type) {
          return Arrays.stream(LAYOUTS.get(type)).mapToLong(layout -> layout.shadow).toArray();
        }
      };

  /** What a {@link Shadow} has. */
  record Content(@Nullable Stamp stamps, @Nullable Birth birth) {}

  /**
   * The label of the listed fields.
   *
   * @param thread the only one that adds to the list
   */
  record Birth(Label label, long request, long thread) {}

  /** The change of an object from one {@link Shadow} to another, which this class cannot name. */
  record Carried(Object from, Layout layout, int listed, Object to) {}

  /** Those of one class, apart from its superclasses. */
  static final class Layout {
    final Class<?> type;
    final long shadow;
    final long list;
    final List<Site> fields;

    /** It is exempt if a write to any of them by reflection is. */
    final Site byReflection;

    /**
     * Code may name an inherited field by a class that is not exempt, so no exemption frees one.
     */
    Layout(Class<?> type, boolean isOfTheObject) {
      Outline own = requireNonNull(Outline.of(type));
      Site.Position maker = new Site.Position("the request that made its object", "", 0);
      String exemptBy = isOfTheObject ? own.name() : "";
      this.type = type;
      this.byReflection = new Site(ReflectedFields.REFLECTION, "a field", own.name());
      Site.register(byReflection);
      this.shadow = offsetIn(type);
      this.list = Memory.LINKED.offset(type, ShadowWeaver.LIST);
      this.fields =
          own.fields().stream()
              .map(
                  name ->
                      new Site(
                          maker, "the field " + own.name() + "." + name, exemptBy, name.hashCode()))
              .toList();
    }

    /** All of an object with this content and list. */
    @Nullable Stamp stamps(Content content, int listed) {
      Stamp all = content.stamps;
      Birth birth = content.birth;
      if (birth != null && listed != 0 && !Label.PUBLIC.covers(birth.label)) {
        for (Site field : fields) {
          if ((listed & 1 << field.part) != 0) {
            all = Stamp.raised(all, field, birth.label, birth.request);
          }
        }
      }
      return all;
    }
  }

  private Shadows() {}

  static long offsetIn(Class<?> type) {
    return Outline.of(type) == null ? NONE : Memory.LINKED.offset(type, Linkage.NAME);
  }

  /** Null if the class itself declares no shadow. */
  static @Nullable Layout ownOf(Class<?> type) {
    Layout[] all = LAYOUTS.get(type);
    return all.length > 0 && all[0].type == type ? all[0] : null;
  }

  /** The class which declares a field, as the JVM finds it from the class that code names. */
  static @Nullable Class<?> declaring(Class<?> ofHolder, String owner, String field) {
    boolean reached = false;
    for (Class<?> type = ofHolder; type != null; type = type.getSuperclass()) {
      reached |= Type.getInternalName(type).equals(owner);
      Outline own = reached ? Outline.of(type) : null;
      if (own != null && (own.fields().contains(field) || field.equals(FieldSite.CONSTRUCTED))) {
        return type;
      }
    }
    return null;
  }

  /** That of the {@link #declaring} class. */
  static long find(Class<?> ofHolder, String owner, String field) {
    Class<?> type = declaring(ofHolder, owner, field);
    return type == null ? NONE : offsetIn(type);
  }

  /** Those of a class and of its superclasses. */
  static long[] of(Class<?> type) {
    return OFFSETS.get(type);
  }

  static Layout layout(Object holder, long shadow) {
    Layout[] all = LAYOUTS.get(holder.getClass());
    int at = 0;
    while (all[at].shadow != shadow) {
      at++;
    }
    return all[at];
  }

  static @Nullable Stamp read(Object holder, long shadow) {
    Content content = Memory.LINKED.content(holder, shadow);
    if (content == null || content.birth == null) {
      return content == null ? null : content.stamps;
    }
    Layout layout = layout(holder, shadow);
    int listed = Memory.LINKED.number(holder, layout.list);
    VarHandle.loadLoadFence(); // The list is cleared only when the shadow has its fields' stamps.
    return layout.stamps(requireNonNull(Memory.LINKED.content(holder, shadow)), listed);
  }

  static boolean wasMadeBy(long request, Object holder, long shadow) {
    Content content = Memory.LINKED.content(holder, shadow);
    return content != null && content.birth != null && content.birth.request == request;
  }

  /** Only for the thread of the object's {@link Birth}. */
  static void list(Object holder, long shadow, int name) {
    long at = layout(holder, shadow).list;
    Memory.LINKED.setNumber(holder, at, Memory.LINKED.number(holder, at) | 1 << name);
  }

  /** The same. */
  static void clearTheList(Object holder, long shadow) {
    Memory.LINKED.setNumber(holder, layout(holder, shadow).list, 0);
  }

  @SuppressWarnings("ReferenceEquality") // A stamp that a write does not raise stays the same.
  static void write(Object holder, long shadow, Site site, Label label, long request) {
    while (true) {
      Content old = Memory.LINKED.content(holder, shadow);
      Stamp stamps = old == null ? null : old.stamps;
      Stamp raised = Stamp.raised(stamps, site, label, request);
      if (raised == stamps
          || Memory.LINKED.replaceContent(
              holder, shadow, old, new Content(raised, old == null ? null : old.birth))) {
        return;
      }
    }
  }
}
