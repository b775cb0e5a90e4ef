package dev.pmesh.weaver.heap;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ACC_TRANSIENT;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.F_NEW;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.IAND;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.ICONST_1;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFNE;
import static org.objectweb.asm.Opcodes.ILOAD;
import static org.objectweb.asm.Opcodes.INTEGER;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.IOR;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.ISHL;
import static org.objectweb.asm.Opcodes.IUSHR;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.RETURN;
import static org.objectweb.asm.Opcodes.V1_6;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Gives a class its {@linkplain Shadows shadow}, and the private methods that are the barriers of
 * its fields. The JIT profiles each class's apart, and compiles no slow path that it has not seen
 * taken.
 */
final class ShadowWeaver {
  static final String LIST = Linkage.NAME + "List";
  private static final String READ = Linkage.NAME + "Read";
  private static final String TEST = Linkage.NAME + "Test";
  private static final String WRITE = Linkage.NAME + "Write";
  private static final String SHADOW = "L" + Linkage.SHADOW + ";";

  /** Each takes the field's name. The last also takes the value and the site. */
  private static final MethodType READS = MethodType.methodType(void.class, int.class);

  private static final MethodType TESTS = MethodType.methodType(boolean.class, int.class);
  private static final MethodType WRITES =
      MethodType.methodType(void.class, Object.class, int.class, int.class);

  private ShadowWeaver() {}

  static boolean isNeededBy(ClassNode type) {
    return HeapBarriers.areInCode()
        && type.fields.stream()
            .anyMatch(
                field ->
                    (field.access & (ACC_STATIC | ACC_FINAL)) == 0
                        || FieldWeaver.isCaptured(field.name));
  }

  static boolean isIn(ClassNode type) {
    return type.fields.stream().anyMatch(field -> field.name.equals(Linkage.NAME));
  }

  static void addTheFields(ClassNode type) {
    type.visitField(ACC_PRIVATE | ACC_TRANSIENT | ACC_SYNTHETIC, Linkage.NAME, SHADOW, null, null);
    type.visitField(ACC_PRIVATE | ACC_TRANSIENT | ACC_SYNTHETIC, LIST, "I", null, null);
  }

  /** Call it once the class's own methods are woven. */
  static void addTheMethods(ClassNode type) {
    boolean changes =
        type.fields.stream()
            .anyMatch(field -> (field.access & (ACC_STATIC | ACC_FINAL | ACC_SYNTHETIC)) == 0);
    for (MethodNode method : type.methods) {
      if (changes && HeapBarriers.areInCode() && method.name.equals(Code.CONSTRUCTOR)) {
        method.instructions.insert(
            Code.of(Code.load(0), Code.hook("birth"), shadow(type, PUTFIELD)));
      }
    }
    type.methods.add(tester(type));
    type.methods.add(reader(type));
    type.methods.add(writer(type));
  }

  /** Goes to the label if to read the field would change nothing. */
  private static InsnList testing(ClassNode type, LabelNode readable) {
    return Code.of(
        Code.load(0),
        shadow(type, GETFIELD),
        Code.hook("isFieldReadable"),
        new JumpInsnNode(IFNE, readable),
        Code.load(0),
        list(type, GETFIELD),
        Code.hook("order"),
        Code.load(0),
        shadow(type, GETFIELD),
        new VarInsnNode(ILOAD, 1),
        Code.hook("isUnlisted"),
        new JumpInsnNode(IFNE, readable),
        Code.load(0),
        shadow(type, GETFIELD),
        Code.hook("mayPass"),
        new JumpInsnNode(IFNE, readable));
  }

  private static MethodNode tester(ClassNode type) {
    LabelNode readable = new LabelNode();
    MethodNode method = method(TEST, TESTS);
    method.instructions = testing(type, readable);
    method.instructions.add(Code.of(Code.op(ICONST_0), Code.op(IRETURN)));
    method.instructions.add(target(type, readable, type.name, INTEGER));
    method.instructions.add(Code.of(Code.op(ICONST_1), Code.op(IRETURN)));
    return method;
  }

  private static MethodNode reader(ClassNode type) {
    LabelNode done = new LabelNode();
    MethodNode method = method(READ, READS);
    // It is short enough for either compiler to inline it wherever it is called.
    method.instructions =
        Code.of(
            Code.load(0),
            shadow(type, GETFIELD),
            Code.hook("isFieldReadable"),
            new JumpInsnNode(IFNE, done),
            Code.load(0),
            Code.op(DUP),
            list(type, GETFIELD),
            Code.hook("order"),
            Code.load(0),
            shadow(type, GETFIELD),
            new VarInsnNode(ILOAD, 1),
            Code.hook("readListed"));
    method.instructions.add(target(type, done, type.name, INTEGER));
    method.instructions.add(Code.op(RETURN));
    return method;
  }

  private static MethodNode writer(ClassNode type) {
    LabelNode slow = new LabelNode();
    LabelNode done = new LabelNode();
    Object[] locals = {type.name, Code.OBJECT, INTEGER, INTEGER};
    MethodNode method = method(WRITE, WRITES);
    method.instructions =
        Code.of(
            Code.load(0),
            shadow(type, GETFIELD),
            Code.load(1),
            Code.hook("mayList"),
            new JumpInsnNode(IFEQ, slow),
            Code.load(0),
            list(type, GETFIELD),
            new VarInsnNode(ILOAD, 2),
            Code.op(IUSHR),
            Code.op(ICONST_1),
            Code.op(IAND),
            new JumpInsnNode(IFNE, done),
            Code.load(0),
            shadow(type, GETFIELD),
            new VarInsnNode(ILOAD, 3),
            Code.hook("isLiable"),
            new JumpInsnNode(IFEQ, slow),
            Code.load(0),
            Code.op(DUP),
            list(type, GETFIELD),
            Code.op(ICONST_1),
            new VarInsnNode(ILOAD, 2),
            Code.op(ISHL),
            Code.op(IOR),
            list(type, PUTFIELD),
            Code.hook("orderStores"));
    method.instructions.add(target(type, done, locals));
    method.instructions.add(Code.op(RETURN));
    method.instructions.add(target(type, slow, locals));
    method.instructions.add(
        Code.of(
            Code.load(0),
            Code.load(1),
            new VarInsnNode(ILOAD, 3),
            Code.hook("writeField"),
            Code.op(RETURN)));
    return method;
  }

  private static MethodNode method(String name, MethodType shape) {
    return new MethodNode(
        ACC_PRIVATE | ACC_FINAL | ACC_SYNTHETIC,
        name,
        shape.toMethodDescriptorString(),
        null,
        null);
  }

  private static InsnList target(ClassNode type, LabelNode label, Object... locals) {
    InsnList code = Code.of(label);
    if (Code.isAtLeast(type, V1_6)) {
      code.add(new FrameNode(F_NEW, locals.length, locals, 0, new Object[0]));
    }
    return code;
  }

  private static FieldInsnNode shadow(ClassNode type, int opcode) {
    return new FieldInsnNode(opcode, type.name, Linkage.NAME, SHADOW);
  }

  private static FieldInsnNode list(ClassNode type, int opcode) {
    return new FieldInsnNode(opcode, type.name, LIST, "I");
  }

  /** It takes an object of the class itself that is not null, and a field's name. */
  static MethodInsnNode callTheReader(ClassNode type) {
    return new MethodInsnNode(INVOKESPECIAL, type.name, READ, READS.toMethodDescriptorString());
  }

  /** The same, to ask whether the reader would do nothing. */
  static MethodInsnNode callTheTest(ClassNode type) {
    return new MethodInsnNode(INVOKESPECIAL, type.name, TEST, TESTS.toMethodDescriptorString());
  }

  /** It takes such an object, the value, a field's name and the site. */
  static MethodInsnNode callTheWriter(ClassNode type) {
    return new MethodInsnNode(INVOKESPECIAL, type.name, WRITE, WRITES.toMethodDescriptorString());
  }

  /**
   * The same for any object. Whether the class that declares the field has a shadow is known only
   * when it has loaded, so the call is linked as it first runs.
   */
  static InvokeDynamicInsnNode link(FieldInsnNode field) {
    return link(field, field.getOpcode() == GETFIELD ? READS : WRITES);
  }

  static InvokeDynamicInsnNode linkTheTest(FieldInsnNode field) {
    return link(field, TESTS);
  }

  private static InvokeDynamicInsnNode link(FieldInsnNode field, MethodType shape) {
    String descriptor = "(L" + field.owner + ";" + shape.toMethodDescriptorString().substring(1);
    return new InvokeDynamicInsnNode("barrier", descriptor, Code.bootstrap("field"), field.name);
  }

  /** What such a call is linked to. Null if the field has no shadow that can be reached. */
  static @Nullable MethodHandle barrier(MethodType call, String field) {
    Class<?> owner = call.parameterType(0);
    MethodType shape = call.dropParameterTypes(0, 1);
    String name = shape.equals(READS) ? READ : shape.equals(WRITES) ? WRITE : TEST;
    Class<?> declaring = Shadows.declaring(owner, Type.getInternalName(owner), field);
    if (declaring == null || Shadows.ownOf(declaring) == null) {
      return null;
    }
    try {
      return MethodHandles.privateLookupIn(declaring, MethodHandles.lookup())
          .findSpecial(declaring, name, shape, declaring);
    } catch (ReflectiveOperationException inAClosedModule) {
      return null;
    }
  }
}
