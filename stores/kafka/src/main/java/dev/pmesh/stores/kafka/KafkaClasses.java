package dev.pmesh.stores.kafka;

import static com.google.common.base.Preconditions.checkState;

import java.lang.invoke.MethodHandles;
import net.bytebuddy.ByteBuddy;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.asm.AsmVisitorWrapper;
import net.bytebuddy.description.NamedElement;
import net.bytebuddy.description.field.FieldDescription;
import net.bytebuddy.description.field.FieldList;
import net.bytebuddy.description.method.MethodDescription;
import net.bytebuddy.description.method.MethodList;
import net.bytebuddy.description.type.TypeDescription;
import net.bytebuddy.dynamic.ClassFileLocator;
import net.bytebuddy.dynamic.DynamicType;
import net.bytebuddy.dynamic.scaffold.TypeValidation;
import net.bytebuddy.implementation.Implementation;
import net.bytebuddy.jar.asm.ClassVisitor;
import net.bytebuddy.matcher.ElementMatcher;
import net.bytebuddy.pool.TypePool;

/**
 * Defines edited copies of Kafka's classes, before Kafka loads its own. Byte Buddy passes over a
 * hook that matches nothing, so each is made by {@link #hook}, which does not.
 */
public final class KafkaClasses {
  private final ClassFileLocator classes =
      ClassFileLocator.ForClassLoader.of(KafkaClasses.class.getClassLoader());
  private final TypePool types = TypePool.Default.WithLazyResolution.of(classes);

  public DynamicType.Builder<?> edit(String name) {
    return new ByteBuddy()
        .with(TypeValidation.DISABLED)
        .redefine(types.describe(name).resolve(), classes);
  }

  /** Puts advice into one method. A field or an argument that it lacks fails the edit too. */
  public static AsmVisitorWrapper hook(
      Class<?> advice, ElementMatcher<? super MethodDescription> method) {
    return atOnePlace(method, Advice.to(advice).on(method));
  }

  /** Fails the edit unless just one method matches. A new overload could be a way around a hook. */
  public static AsmVisitorWrapper atOnePlace(
      ElementMatcher<? super MethodDescription> method, AsmVisitorWrapper change) {
    return new AsmVisitorWrapper() {
      @Override
      public int mergeWriter(int flags) {
        return change.mergeWriter(flags);
      }

      @Override
      public int mergeReader(int flags) {
        return change.mergeReader(flags);
      }

      @Override
      public ClassVisitor wrap(
          TypeDescription type,
          ClassVisitor visitor,
          Implementation.Context context,
          TypePool pool,
          FieldList<FieldDescription.InDefinedShape> fields,
          MethodList<?> methods,
          int writerFlags,
          int readerFlags) {
        requireOne(type, method, type.getDeclaredMethods().filter(method).size());
        return change.wrap(type, visitor, context, pool, fields, methods, writerFlags, readerFlags);
      }
    };
  }

  /** Checks now for a method or a field that reflection would miss only when it is needed. */
  public void require(String name, ElementMatcher<NamedElement> member) {
    TypeDescription type = types.describe(name).resolve();
    requireOne(
        type,
        member,
        type.getDeclaredMethods().filter(member).size()
            + type.getDeclaredFields().filter(member).size());
  }

  private static void requireOne(TypeDescription type, ElementMatcher<?> member, int found) {
    checkState(
        found == 1,
        "this broker cannot keep records durable with these jars of Kafka: %s has %s members that"
            + " match %s, and not one. Use the jars of the release",
        type.getName(),
        found,
        member);
  }

  /**
   * Fails with a {@link LinkageError} if Kafka's own class has been loaded.
   *
   * @param neighbour any other class of the same package
   */
  public void define(Class<?> neighbour, DynamicType.Builder<?> edited) {
    try {
      MethodHandles.privateLookupIn(neighbour, MethodHandles.lookup())
          .defineClass(edited.make(types).getBytes());
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("Kafka must be on the class path, not in a module", e);
    }
  }
}
