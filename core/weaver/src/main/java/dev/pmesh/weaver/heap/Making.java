package dev.pmesh.weaver.heap;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Sealed;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/**
 * The making of an object that may be kept where there is no stamp, as a bean or a server's handler
 * is. Its own fields then need the label. Any other new object gets to its readers through a place
 * that has one.
 */
public final class Making implements Runnable {
  private static final Site.Position FRAMEWORK =
      new Site.Position("java/lang/reflect/Constructor", "newInstance", 0);
  private static final Site WHOLE =
      new Site(FRAMEWORK, "an object that a framework made", FRAMEWORK.className());

  private static final ClassValue<List<Slot>> SLOTS =
      new ClassValue<>() {
        @Override
        protected List<Slot> computeValue(Class<?> type) {
          return Backing.fieldsOf(type).stream()
              .filter(field -> Outline.of(field.getDeclaringClass()) != null)
              .map(Slot::of)
              .toList();
        }
      };

  private final long reads = Custody.reads();

  /** It takes what scopes return meanwhile, so that the thread's later work has none of that. */
  private final Variables results = new Variables(0, WHOLE);

  private record Slot(FieldSite site, long offset, boolean primitive) {
    static Slot of(Field field) {
      String owner = Type.getInternalName(field.getDeclaringClass());
      return new Slot(
          new FieldSite(
              new Site.Position(owner, Code.CONSTRUCTOR, 0),
              owner,
              FieldWeaver.isCaptured(field.getName()) ? FieldSite.CONSTRUCTED : field.getName()),
          Memory.LINKED.offset(field),
          field.getType().isPrimitive());
    }
  }

  /**
   * Labels the object, if labelled data was read since this began.
   *
   * @param given what the framework passed in, which cannot have come from that data
   */
  public void made(@Nullable Object object, @Nullable Object @Nullable [] given) {
    if (object != null && !(object instanceof Sealed)) {
      HeaderStamps.share(object);
      SLOTS.get(object.getClass()).stream()
          .filter(slot -> !slot.primitive)
          .forEach(slot -> HeaderStamps.share(Memory.LINKED.reference(object, slot.offset)));
      made(object, given, reads);
    }
  }

  static void made(Object object, @Nullable Object @Nullable [] given, long readsBefore) {
    if (Custody.reads() == readsBefore) {
      return;
    }
    if (Outline.of(object.getClass()) == null || Backing.of(object.getClass()).isContainer()) {
      Backing.fill(object, WHOLE);
    }
    for (Slot slot : SLOTS.get(object.getClass())) {
      if (slot.primitive || mayBeData(Memory.LINKED.reference(object, slot.offset), given)) {
        Stamps.writeField(object, null, slot.site);
      }
    }
  }

  private static boolean mayBeData(@Nullable Object value, @Nullable Object @Nullable [] given) {
    return value != null
        && !(value instanceof Sealed)
        && (given == null || Arrays.stream(given).noneMatch(each -> each == value));
  }

  /** Ends it, whether or not an object was made. */
  @Override
  public void run() {
    results.run();
  }
}
