package dev.pmesh.weaver.heap;

import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Sealed;
import java.lang.constant.ClassDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/** Barriers for the handles that stand for one field. */
final class FieldHandles {
  private static final Map<Object, Place> STATICS = new MapMaker().weakKeys().makeMap();

  private FieldHandles() {}

  /** For a getter's or a setter's handle. */
  static MethodHandle withBarrier(MethodHandle plain) {
    Field field;
    try {
      field = MethodHandles.reflectAs(Field.class, plain);
    } catch (IllegalArgumentException | LinkageError hiddenFromReflection) {
      return plain;
    }
    if (Outline.of(field.getDeclaringClass()) == null) {
      return plain;
    }
    boolean isStatic = Modifier.isStatic(field.getModifiers());
    MethodHandle access = isStatic ? MethodHandles.dropArguments(plain, 0, Object.class) : plain;
    var type = access.type().generic().insertParameterTypes(0, MethodHandle.class, Field.class);
    try {
      String name = plain.type().returnType() == void.class ? "set" : "get";
      MethodHandle guarded =
          MethodHandles.lookup()
              .findStatic(FieldHandles.class, name, type)
              .bindTo(access)
              .bindTo(field);
      return (isStatic ? guarded.bindTo(null) : guarded).asType(plain.type());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot put a barrier on " + field, e);
    }
  }

  static @Nullable Object get(MethodHandle plain, Field field, @Nullable Object holder)
      throws Throwable {
    Object value = plain.invoke(holder);
    ReflectedFields.read(field, holder);
    if (value != null) {
      ReflectedFields.handOut(value, field);
    }
    return value;
  }

  static @Nullable Object set(
      MethodHandle plain, Field field, @Nullable Object holder, @Nullable Object value)
      throws Throwable {
    if (!(value instanceof Sealed)) {
      ReflectedFields.write(field, holder);
    }
    return plain.invoke(holder, value);
  }

  /** A call of the {@code VarHandle} of a static field. */
  record StaticAccess(Call call, boolean writes) implements Effect {
    @Override
    public @Nullable Effect before(Object handle, @Nullable Object first, @Nullable Object value) {
      if (writes && !(value instanceof Sealed)) {
        Place place = placeOf(handle);
        Stamps.writeField(place.holder, null, place.site);
      }
      return call.isUsed() ? this : null;
    }

    @Override
    public void after(Object handle, @Nullable Object first, @Nullable Object result) {
      Place place = placeOf(handle);
      Actor.take(Stamps.ofField(place.holder, place.site.part));
    }

    private Place placeOf(Object handle) {
      return STATICS.computeIfAbsent(
          handle,
          same -> {
            VarHandle.VarHandleDesc field = ((VarHandle) handle).describeConstable().orElseThrow();
            String owner =
                Type.getType(((ClassDesc) field.bootstrapArgs()[0]).descriptorString())
                    .getInternalName();
            return new Place(
                FieldSite.holderOfStatics(owner).intern(),
                new FieldSite(call.position(), owner, field.constantName()));
          });
    }
  }

  private record Place(String holder, FieldSite site) {}
}
