package dev.pmesh.weaver.heap;

import static java.util.Objects.requireNonNull;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_TRANSIENT;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.IRETURN;

import java.lang.ref.WeakReference;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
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
  private static final String STAMP = "stamp";

  private final Type face;
  private final String method;
  private final Type erased;
  private volatile @Nullable Wrapper wrapper;

  /** The class lives as long as its loader, which a site must not keep. */
  private record Wrapper(WeakReference<Class<?>> type, long lambda, long stamp) {}

  Closure(Position position, Type face, String method, Type erased) {
    super(position, "a lambda's variables", position.className());
    this.face = face;
    this.method = method;
    this.erased = erased;
  }

  Object capture(Object lambda) {
    Stamp stamp = Actor.stamp(this);
    if (stamp == null) {
      return lambda;
    }
    try {
      Wrapper known = wrapper;
      if (known == null) {
        known = define(lambda.getClass());
        wrapper = known;
      }
      return Memory.LINKED.instantiate(
          requireNonNull(known.type.get()), known.lambda, lambda, known.stamp, stamp);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot wrap the lambda at " + position(), e);
    }
  }

  private Wrapper define(Class<?> neighbour) throws NoSuchFieldException {
    ClassNode file = Code.companion(position().className(), "Labelled", WRAPPERS.incrementAndGet());
    file.interfaces.add(face.getInternalName());
    file.visitField(ACC_PRIVATE, LAMBDA, face.getDescriptor(), null, null);
    file.visitField(ACC_PRIVATE | ACC_TRANSIENT, STAMP, OBJECT, null, null);
    file.methods.add(forwarder(file, neighbour.getClassLoader()));
    Class<?> type = Memory.LINKED.define(neighbour, Code.write(file));
    return new Wrapper(
        new WeakReference<>(type),
        Memory.LINKED.offset(type.getDeclaredField(LAMBDA)),
        Memory.LINKED.offset(type.getDeclaredField(STAMP)));
  }

  private MethodNode forwarder(ClassNode file, ClassLoader loader) {
    MethodNode code = new MethodNode(ACC_PUBLIC, method, erased.getDescriptor(), null, null);
    code.visitVarInsn(ALOAD, 0);
    code.visitFieldInsn(GETFIELD, file.name, LAMBDA, face.getDescriptor());
    code.instructions.add(Code.loadAll(erased.getArgumentTypes(), 1));
    code.visitMethodInsn(
        INVOKEINTERFACE, face.getInternalName(), method, erased.getDescriptor(), true);
    code.visitInsn(erased.getReturnType().getOpcode(IRETURN));
    int locals = erased.getArgumentsAndReturnSizes() >> 2;
    code.visitMaxs(locals + 2, locals);
    try {
      Body body = new Body(file, code, loader);
      body.bracket(
          Code.of(
              Code.load(0),
              new FieldInsnNode(GETFIELD, file.name, STAMP, OBJECT),
              Code.hook("enterClosure")));
      body.finish();
    } catch (AnalyzerException e) {
      throw new LinkageError("cannot wrap the lambda at " + position(), e);
    }
    return code;
  }
}
