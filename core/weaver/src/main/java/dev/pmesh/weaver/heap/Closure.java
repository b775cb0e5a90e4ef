package dev.pmesh.weaver.heap;

import static java.util.Objects.requireNonNull;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_TRANSIENT;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.IRETURN;

import java.io.Serializable;
import java.lang.invoke.LambdaMetafactory;
import java.lang.ref.WeakReference;
import java.lang.reflect.Method;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;

/**
 * A lambda that captures variables. One that labelled code makes is wrapped with its stamp, so it
 * has the label on whichever thread a library calls it back.
 */
final class Closure extends Site {
  private static final AtomicInteger WRAPPERS = new AtomicInteger();
  private static final String OBJECT = "Ljava/lang/Object;";
  private static final String LAMBDA = "lambda";
  private static final String BESIDE = "beside";
  private static final String WRITE_REPLACE = "writeReplace";

  private final Shape shape;
  private volatile @Nullable Wrapper wrapper;

  /** The class lives as long as its loader, which a site must not keep. */
  private record Wrapper(WeakReference<Class<?>> type, long lambda, long beside) {}

  /**
   * What a lambda implements: its interfaces, and each type under which it has their one method.
   */
  record Shape(List<Type> faces, String method, List<Type> types, boolean serialisable) {
    /**
     * The arguments are those of {@link LambdaMetafactory#altMetafactory}, or their first three.
     */
    static Shape of(InvokeDynamicInsnNode lambda) {
      Object[] arguments = lambda.bsmArgs;
      Set<Type> faces = new LinkedHashSet<>(List.of(Type.getReturnType(lambda.desc)));
      Set<Type> types = new LinkedHashSet<>(List.of((Type) arguments[0]));
      for (int i = 4; i < arguments.length; i++) {
        if (arguments[i] instanceof Type more) {
          (more.getSort() == Type.METHOD ? types : faces).add(more);
        }
      }
      boolean serialisable =
          arguments.length > 3 && ((int) arguments[3] & LambdaMetafactory.FLAG_SERIALIZABLE) != 0;
      if (serialisable) {
        faces.add(Type.getType(Serializable.class));
      }
      return new Shape(List.copyOf(faces), lambda.name, List.copyOf(types), serialisable);
    }
  }

  Closure(Position position, Shape shape) {
    super(position, "a lambda's variables", position.className());
    this.shape = shape;
  }

  /** What is written in place of a wrapper. Libraries that look into lambdas ask for it too. */
  static Object serialForm(Object lambda, Object beside) throws ReflectiveOperationException {
    Object written = beside;
    if (beside instanceof Stamp stamp) {
      Actor.pass(stamp);
      written = lambda;
    }
    Method own = written.getClass().getDeclaredMethod(WRITE_REPLACE);
    own.setAccessible(true);
    return own.invoke(written);
  }

  Object capture(Object lambda) {
    Stamp stamp = Actor.stamp(this);
    return stamp == null ? lambda : wrap(lambda, stamp);
  }

  /**
   * Gives an object that passes for the lambda.
   *
   * @param beside its stamp, or the method reference to serialise in its place. A site has one kind
   */
  Object wrap(Object lambda, Object beside) {
    try {
      Wrapper known = wrapper;
      if (known == null) {
        known = define(lambda.getClass(), beside instanceof Stamp);
        wrapper = known;
      }
      return Memory.LINKED.instantiate(
          requireNonNull(known.type.get()), known.lambda, lambda, known.beside, beside);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot wrap the lambda at " + position(), e);
    }
  }

  private Wrapper define(Class<?> neighbour, boolean stamped) throws NoSuchFieldException {
    ClassNode file = Code.companion(position().className(), "Labelled", WRAPPERS.incrementAndGet());
    shape.faces.forEach(face -> file.interfaces.add(face.getInternalName()));
    file.visitField(ACC_PRIVATE, LAMBDA, OBJECT, null, null);
    file.visitField(ACC_PRIVATE | ACC_TRANSIENT, BESIDE, OBJECT, null, null);
    for (Type erased : shape.types) {
      MethodNode forwarder = forwarder(file, erased);
      if (stamped) {
        enterTheStamp(file, forwarder, neighbour.getClassLoader());
      }
      file.methods.add(forwarder);
    }
    if (shape.serialisable) {
      file.methods.add(replacer(file));
    }
    Class<?> type = Memory.LINKED.define(neighbour, Code.write(file));
    return new Wrapper(
        new WeakReference<>(type),
        Memory.LINKED.offset(type.getDeclaredField(LAMBDA)),
        Memory.LINKED.offset(type.getDeclaredField(BESIDE)));
  }

  private static MethodNode replacer(ClassNode file) {
    MethodNode code = new MethodNode(ACC_PRIVATE, WRITE_REPLACE, "()" + OBJECT, null, null);
    code.instructions =
        Code.of(
            Code.load(0),
            new FieldInsnNode(GETFIELD, file.name, LAMBDA, OBJECT),
            Code.load(0),
            new FieldInsnNode(GETFIELD, file.name, BESIDE, OBJECT),
            Code.hook("serialForm"),
            Code.op(ARETURN));
    return code;
  }

  private MethodNode forwarder(ClassNode file, Type erased) {
    String method = shape.method;
    MethodNode code = new MethodNode(ACC_PUBLIC, method, erased.getDescriptor(), null, null);
    code.visitVarInsn(ALOAD, 0);
    code.visitFieldInsn(GETFIELD, file.name, LAMBDA, OBJECT);
    code.instructions.add(Code.loadAll(erased.getArgumentTypes(), 1));
    code.visitMethodInsn(
        INVOKEINTERFACE,
        shape.faces.get(0).getInternalName(),
        method,
        erased.getDescriptor(),
        true);
    code.visitInsn(erased.getReturnType().getOpcode(IRETURN));
    int locals = erased.getArgumentsAndReturnSizes() >> 2;
    code.visitMaxs(locals + 2, locals);
    return code;
  }

  private void enterTheStamp(ClassNode file, MethodNode code, ClassLoader loader) {
    try {
      Body body = new Body(file, code, loader);
      body.bracket(
          Code.of(
              Code.load(0),
              new FieldInsnNode(GETFIELD, file.name, BESIDE, OBJECT),
              Code.hook("enterClosure")));
      body.finish();
    } catch (AnalyzerException e) {
      throw new LinkageError("cannot wrap the lambda at " + position(), e);
    }
  }
}
